//! Raft-replicated membership, placement and volume catalog.
