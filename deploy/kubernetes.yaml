# Three skewmon nodes. deploy/README.md says how to make the image, the secret and the rules that they need.
apiVersion: v1
kind: Service
metadata:
  name: skewmon
spec:
  clusterIP: None
  # No node is ready until it has met the others.
  publishNotReadyAddresses: true
  selector: {app: skewmon}
  ports:
    - {name: skewmon, port: 7411}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: skewmon
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: skewmon}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: skewmon
spec:
  serviceName: skewmon
  replicas: 3
  # The first pod would otherwise wait for the second, which waits for it.
  podManagementPolicy: Parallel
  # Under that policy a rolling update would delete a pod while another is away. deploy/README.md has the steps.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: skewmon}
  template:
    metadata:
      labels: {app: skewmon}
    spec:
      automountServiceAccountToken: false
      # The service's own variables would begin with SKEWMON_, as the node's do.
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: skewmon}
      containers:
        - name: skewmon
          image: skewmon
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
          args:
            - node
            - --listen=0.0.0.0:7411
            - --advertise=$(POD).skewmon.$(NAMESPACE).svc:7411
            - --peers=skewmon-0.skewmon.$(NAMESPACE).svc:7411,skewmon-1.skewmon.$(NAMESPACE).svc:7411,skewmon-2.skewmon.$(NAMESPACE).svc:7411
            - --data=/data/node
            - --rules=/rules/rules.yaml
            - --credentials=/credentials
            - --disk=70GiB
          ports:
            - {name: skewmon, containerPort: 7411}
          # A large folder takes a while to open.
          startupProbe:
            httpGet: {path: /healthz, port: skewmon, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /healthz, port: skewmon, scheme: HTTPS}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: skewmon, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          # A limit on CPU would pause the node, and with it the measuring of clocks.
          resources:
            requests: {cpu: "2", memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
            seccompProfile: {type: RuntimeDefault}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: tmp, mountPath: /tmp}
            - {name: rules, mountPath: /rules, readOnly: true}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - name: tmp
          emptyDir: {}
        - name: rules
          configMap: {name: skewmon-rules}
        - name: credentials
          secret: {secretName: skewmon-node, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
