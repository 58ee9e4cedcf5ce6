//! The HTTP API, and the reports and error codes that it shares with the command line.
