package api

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/skewmon/skewmon/internal/model/clusterid"
)

// ClusterHeader names the node's cluster in an answer, and the client's in a request.
const ClusterHeader = "Skewmon-Cluster"

// VersionHeader gives the version of the API in every answer, and so tells a node's from a proxy's.
const VersionHeader = "Skewmon-Api"

// NodesHeader lists the cluster's members, with commas, in an answer to a sender.
const NodesHeader = "Skewmon-Nodes"

// ListNodes sets NodesHeader.
func ListNodes(w http.ResponseWriter, backend Backend) {
	w.Header().Set(NodesHeader, strings.Join(backend.Nodes(), ","))
}

// ClusterOf reads ClusterHeader. Without one it returns 0.
func ClusterOf(header http.Header) (clusterid.ID, error) {
	text := header.Get(ClusterHeader)
	if text == "" {
		return 0, nil
	}
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil {
		return 0, Errorf(CodeBadInput, "%s should repeat the header of an earlier answer, and is %q", ClusterHeader, text)
	}
	return clusterid.ID(id), nil
}

// nameCluster tells the client the node's cluster, if it has one.
func (s *server) nameCluster(w http.ResponseWriter) clusterid.ID {
	own := s.options.Cluster()
	if own != 0 {
		w.Header().Set(ClusterHeader, own.String())
	}
	return own
}

// checkCluster refuses a request that is meant for another cluster than own.
func (s *server) checkCluster(own clusterid.ID, w http.ResponseWriter, r *http.Request) error {
	wanted, err := ClusterOf(r.Header)
	if err != nil {
		return err
	}
	// A node that is starting may join any cluster while the request waits. It must know
	// which before it takes the request, and say which when it acknowledges a write.
	if own == 0 && (wanted != 0 || r.Method != http.MethodGet) {
		err = s.awaitReadable(r.Context())
		if own = s.nameCluster(w); own == 0 && err != nil {
			return err
		}
	}
	if wanted != 0 && wanted != own {
		return &Error{Code: CodeWrongCluster, Message: clusterid.Mismatch(wanted, own).Error(), Outcome: Refused}
	}
	return nil
}

// RosterPath is where a node gives its cluster's members and shards.
const RosterPath = "/v1/cluster"
