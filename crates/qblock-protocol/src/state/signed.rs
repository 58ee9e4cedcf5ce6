//! Updates with the signature of the controller or node that sent them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::StateUpdate;

/// Starts the signed bytes, so that no other kind of signed message is a valid update.
const PREFIX: &[u8] = b"state";

/// The form in which a client receives entries. With it, the client can prove them to a node that
/// reaches neither their sender nor anyone else who knows them (R11).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedUpdate {
    pub message: Bytes,
    /// Empty if the update has no node, group or volume entry.
    pub signature: Bytes,
}

impl SignedUpdate {
    /// `sign_message` returns the signature of the bytes that it receives.
    pub fn new(update: &StateUpdate, sign_message: impl FnOnce(&[u8]) -> Option<Vec<u8>>) -> Self {
        let message = postcard::to_extend(update, PREFIX.to_vec()).expect("an update is encodable");
        let signature = update.iter_versions().next().and_then(|_| sign_message(&message));
        Self { message: message.into(), signature: signature.unwrap_or_default().into() }
    }

    /// Does not verify the signature. A malformed message gives an empty update.
    pub fn decode(&self) -> StateUpdate {
        let bytes = self.get_encoded_update();
        bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default()
    }

    /// Returns the postcard encoding of the update, or `None` for a malformed message.
    pub fn get_encoded_update(&self) -> Option<Bytes> {
        self.message.strip_prefix(PREFIX).map(|bytes| self.message.slice_ref(bytes))
    }

    pub fn count_bytes(&self) -> usize {
        self.message.len() + self.signature.len()
    }
}
