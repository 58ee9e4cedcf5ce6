//! Framing, mutual TLS, connections and request routing.
