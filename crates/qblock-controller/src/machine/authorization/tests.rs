//! The checks of a command's target, at the time when the command is applied.

use qblock_protocol::Role;
use qblock_protocol::message::control::{
    AdminCommand, Caller, CommandOptions, ControlError, PoolCommand, TargetIdentity, VolumeCommand,
};

use crate::machine::test_catalog::Catalog;

const DELETE: VolumeCommand = VolumeCommand::Delete { is_forced: true };

impl Catalog {
    /// Replaces the volume `disk` with one in a new pool, and returns its identity.
    fn replace_volume(&mut self, pool: &str) -> TargetIdentity {
        let options = &CommandOptions::default();
        self.change_volume(DELETE, options).ok();
        let command = PoolCommand::Create { quota_bytes: 0 };
        self.run_command(AdminCommand::Pool { name: pool.into(), command }, None, options).unwrap();
        let (name, size_bytes) = ("disk".into(), 512);
        let command = AdminCommand::CreateVolume {
            name,
            size_bytes,
            is_multi_attach: false,
            is_incomplete: false,
        };
        self.run_command(command, Some(pool), options).unwrap();
        TargetIdentity::new(self.machine.cluster().find_volume("disk").unwrap(), None)
    }

    /// Like [`Self::replace_volume`], for its snapshot `base`.
    fn replace_snapshot(&mut self) -> TargetIdentity {
        let options = &CommandOptions::default();
        self.change_volume(VolumeCommand::DeleteSnapshot { snapshot_name: "base".into() }, options)
            .ok();
        self.change_volume(VolumeCommand::CreateSnapshot { snapshot_name: "base".into() }, options)
            .unwrap();
        let volume = self.machine.cluster().find_volume("disk").unwrap();
        TargetIdentity::new(volume, volume.find_snapshot("base"))
    }
}

#[test]
fn refuses_deletion_of_reused_name_with_earlier_identity() {
    let mut catalog = Catalog::default();
    let volumes = ["first", "second"].map(|pool| catalog.replace_volume(pool));
    let snapshots = [catalog.replace_snapshot(), catalog.replace_snapshot()];
    let snapshot_deletion = VolumeCommand::DeleteSnapshot { snapshot_name: "base".into() };

    for (command, identities) in [(snapshot_deletion, snapshots), (DELETE, volumes)] {
        let results = identities.map(|identity| {
            let options =
                CommandOptions { expected_target: Some(identity), ..CommandOptions::default() };
            catalog.change_volume(command.clone(), &options)
        });

        assert_eq!(results, [Err(ControlError::TargetReplaced { name: "disk".into() }), Ok(())]);
    }
}

#[test]
fn refuses_operator_once_name_belongs_to_another_pool() {
    let mut catalog = Catalog::default();
    let operator =
        Caller { role: Role::Operator, name: "a".into(), pools: vec!["own".into()], origin: None };
    let options = CommandOptions { caller: Some(operator), ..CommandOptions::default() };
    catalog.replace_volume("own");
    assert_eq!(catalog.change_volume(VolumeCommand::Resize { size_bytes: 1024 }, &options), Ok(()));

    catalog.replace_volume("other");

    let result = catalog.change_volume(DELETE, &options);
    assert!(matches!(result, Err(ControlError::NotAuthorized(_))), "result={result:?}");
}
