//! Volume and administration API.
