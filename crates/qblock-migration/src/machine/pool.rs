//! Pools and their quotas.

use super::{CommandResult, Output, StateMachine};
use crate::machine::validation::{ensure_argument, ensure_value, validate_name};
use crate::request::{ControlError, PoolCommand};
use crate::state::{BLOCK_BYTES, Pool};

/// Every change of a pool sends all pools to every process.
const MAX_POOL_COUNT: usize = 1024;

impl StateMachine {
    pub(super) fn apply_pool_command(
        &mut self,
        name: String,
        command: PoolCommand,
    ) -> CommandResult {
        let mut pools = self.cluster().pools().clone();
        match command {
            PoolCommand::Create { quota_bytes } => {
                validate_name("pool name", &name)?;
                ensure_argument!(!pools.contains_key(&name), "pool {name:?} already exists");
                ensure_argument!(
                    pools.len() < MAX_POOL_COUNT,
                    "the cluster has reached the limit of {MAX_POOL_COUNT} pools"
                );
                pools.insert(name, create_pool(quota_bytes)?);
            }
            PoolCommand::SetQuota { quota_bytes } => {
                let used_bytes = self.get_pool(&name)?.exceeded_bytes.unwrap_or(0);
                pools.insert(name, create_pool(quota_bytes)?.with_usage(used_bytes));
            }
            PoolCommand::Delete => {
                self.get_pool(&name)?;
                let mut volumes = self.cluster().iter_volumes();
                if let Some(volume) = volumes.find(|volume| volume.pool.as_ref() == Some(&name)) {
                    return Err(ControlError::InvalidArgument(format!(
                        "pool {name:?} still has volume {:?}; delete its volumes, or move them \
                         with `qblock volume set`",
                        volume.name
                    )));
                }
                pools.remove(&name);
            }
        }
        self.state.publish_pools(pools);
        Ok(Output::Pools)
    }

    pub(super) fn set_pool_usage(&mut self, usages: Vec<(String, u64)>) {
        let mut pools = self.cluster().pools().clone();
        for (name, used_bytes) in usages {
            pools.entry(name).and_modify(|pool| *pool = pool.with_usage(used_bytes));
        }
        self.state.publish_pools(pools);
    }

    pub(super) fn get_pool(&self, name: &str) -> Result<&Pool, ControlError> {
        let pool = self.cluster().pools().get(name);
        pool.ok_or_else(|| ControlError::PoolNotFound { name: name.into() })
    }
}

fn create_pool(quota_bytes: u64) -> Result<Pool, ControlError> {
    ensure_value!(
        quota_bytes == 0 || quota_bytes >= BLOCK_BYTES as u64,
        "a quota of {quota_bytes} bytes is less than one block of 64 KiB; add a unit, as in 100GiB, \
         or give 0 for no quota"
    );
    Ok(Pool { quota_bytes: (quota_bytes > 0).then_some(quota_bytes), exceeded_bytes: None })
}
