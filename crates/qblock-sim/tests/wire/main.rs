//! The wire format of every method, and fuzzing of the frame decoder and the request handlers.

mod frames;
mod golden;
mod handlers;
mod methods;
mod mutation;
mod samples;
mod traffic;
