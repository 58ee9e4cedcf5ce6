//! Messages served by the certificate authority, which presents a certificate with the admin role.

use serde::{Deserialize, Serialize};

use crate::{Role, define_methods};

define_methods! {
    300: RequestCertificate => Result<CertificateGrant, String>,
        [Admin, Controller, Node, Gateway, Monitor, Token, Operator];
}

/// A process may ask only for its own role and name. A token may ask for an unused name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestCertificate {
    pub role: Role,
    pub name: String,
    pub public_key_pem: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CertificateGrant {
    pub certificate_pem: String,
    /// The current contents of `cluster.toml`.
    pub description_toml: String,
    pub node_addresses: Vec<String>,
}
