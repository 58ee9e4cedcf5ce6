//! Enrollment and certificate renewal over the network. Private keys never leave their machine.

mod client;
mod server;
mod token;

pub use self::client::{enroll_process, read_current_certificate, renew_certificate, run_renewal};
pub use self::server::{describe_certificate, serve_authority};
pub use self::token::EnrollmentToken;
