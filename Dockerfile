# Build this in a full clone, since the bridge for old folders comes from the history. See deploy/README.md.
FROM golang:1.26 AS build
WORKDIR /source
COPY . .
ENV CGO_ENABLED=0
RUN go build -trimpath -ldflags=-s -o /image/bin/ ./cmd/skewmon && scripts/build-bridge /image/bin && mkdir /empty

FROM scratch
COPY --from=build /image/bin /bin
# Webhooks may need the public authorities.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=65532:65532 /empty /data
# `check`, `demo`, `lab` and `bench` need a temporary folder.
COPY --from=build --chown=65532:65532 /empty /tmp
USER 65532:65532
EXPOSE 7411
ENTRYPOINT ["/bin/skewmon"]
