//! For `#[serde(with = "volume_list")]`: volume entries in a message, encoded as a `StateUpdate`.
//!
//! An entry can gain fields, which the positional encoding of a message cannot express.

use std::borrow::Borrow;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{StateUpdate, VolumeEntry};

pub fn serialize<T: Borrow<VolumeEntry>, S: Serializer>(
    volumes: &[T],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let volumes = volumes.iter().map(|volume| Arc::new(volume.borrow().clone())).collect();
    Serialize::serialize(&StateUpdate { volumes, ..StateUpdate::default() }, serializer)
}

pub fn deserialize<'de, T: From<VolumeEntry>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    let volumes = <StateUpdate as Deserialize>::deserialize(deserializer)?.volumes;
    Ok(volumes.into_iter().map(|volume| Arc::unwrap_or_clone(volume).into()).collect())
}
