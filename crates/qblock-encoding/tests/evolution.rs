//! What a later build may change in a stored type, and what the golden schemas refuse.

use std::collections::BTreeMap;
use std::time::Duration;

use proptest::prelude::{any, proptest};
use qblock_encoding::schema::Schema;
use qblock_encoding::{Error, decode_value, encode_value, is_default, positional};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Defines one build's types, with the given additions.
macro_rules! define_build {
    ($build:ident, pool {$($pool:tt)*}, role {$($role:tt)*}, member {$($member:tt)*}) => {
        mod $build {
            #[allow(unused_imports)]
            use super::{BTreeMap, Duration, is_default, positional};

            #[derive(Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
            pub struct State {
                pub pools: BTreeMap<String, Pool>,
                pub roles: Vec<Role>,
                #[serde(with = "positional")]
                pub members: Vec<Member>,
            }

            #[derive(Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
            pub struct Pool {
                pub quota_bytes: Option<u64>,
                $($pool)*
            }

            #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
            pub enum Role {
                Admin,
                $($role)*
            }

            #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
            pub struct Member {
                pub node_id: u32,
                $($member)*
            }
        }
    };
}

define_build!(earlier, pool {}, role { Gateway { name: String } }, member {});
define_build!(later, pool {
    #[serde(default, skip_serializing_if = "is_default")]
    pub schedules: BTreeMap<String, (Duration, u32)>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub trash_retention: Option<Duration>,
}, role {
    Gateway {
        name: String,
        #[serde(default, skip_serializing_if = "is_default")]
        is_mirror: bool,
    },
    Operator(String),
}, member {});
define_build!(required_field, pool { pub count: u32 }, role { Gateway { name: String } }, member {});
define_build!(written_default, pool {
    #[serde(default)]
    pub count: u32
}, role { Gateway { name: String } }, member {});
define_build!(inserted_variant, pool {}, role { Operator, Gateway { name: String } }, member {});
define_build!(changed_type, pool {}, role { Gateway { name: Vec<u8> } }, member {});
define_build!(wider_member, pool {}, role { Gateway { name: String } }, member { pub count: u32 });
define_build!(new_variant, pool {}, role { Gateway { name: String }, Operator }, member {});

fn create_earlier_state() -> earlier::State {
    earlier::State {
        pools: [("p".into(), earlier::Pool { quota_bytes: Some(300) })].into(),
        roles: vec![earlier::Role::Gateway { name: "g".into() }, earlier::Role::Admin],
        members: vec![earlier::Member { node_id: 7 }],
    }
}

#[test]
fn encodes_state_as_documented() {
    #[rustfmt::skip]
    let expected = [
        0b111,
        1, 1, b'p', 0b1, 1, 0xac, 0x02, // pools
        2, 1, 0b1, 1, b'g', 0,          // roles
        1, 7,                           // members, without a mask
    ];

    assert_eq!(encode_value(&create_earlier_state()), expected);
}

#[test]
fn stores_earlier_state_unchanged_in_build_with_appended_fields_and_variants() {
    let bytes = encode_value(&create_earlier_state());

    let state: later::State = decode_value(&bytes).unwrap();

    assert_eq!(state.pools["p"], later::Pool { quota_bytes: Some(300), ..Default::default() });
    assert_eq!(encode_value(&state), bytes);
}

#[test]
fn refuses_used_field_and_variant_of_later_build() {
    let pool = later::Pool { trash_retention: Some(Duration::ZERO), ..Default::default() };
    let role = later::Role::Operator("o".into());

    let errors = [
        decode_value::<earlier::Pool>(&encode_value(&pool)).unwrap_err(),
        decode_value::<earlier::Role>(&encode_value(&role)).unwrap_err(),
    ];

    assert_eq!(
        errors,
        ["Pool", "Role"].map(|type_name| Error::UnknownMember { type_name, index: 2 })
    );
}

/// Returns the first error of a schema with `T` against the golden file of `earlier::State`.
fn find_incompatibility<T: Serialize + DeserializeOwned>(is_stored: bool) -> Option<String> {
    let (mut golden, mut schema) = (Schema::default(), Schema::default());
    if is_stored {
        golden.add_stored_type::<earlier::State>("state");
        schema.add_stored_type::<T>("state");
    } else {
        golden.add_message::<earlier::State>("state");
        schema.add_message::<T>("state");
    }
    let golden_text = golden.extend_golden_text("").unwrap();
    schema.extend_golden_text(&golden_text).err().map(|errors| errors[0].clone())
}

#[test]
fn accepts_only_compatible_changes_of_stored_type() {
    assert_eq!(find_incompatibility::<later::State>(true), None);
    for (error, expected) in [
        (find_incompatibility::<required_field::State>(true), "missing field `count`"),
        (find_incompatibility::<written_default::State>(true), "changes when it is stored again"),
        (find_incompatibility::<inserted_variant::State>(true), "enum Role #1 = Gateway"),
        (find_incompatibility::<changed_type::State>(true), "Role::Gateway #0 = name: String"),
        (find_incompatibility::<wider_member::State>(true), "added to a positional struct"),
    ] {
        assert!(error.as_ref().is_some_and(|it| it.contains(expected)), "error={error:?}");
    }
}

#[test]
fn accepts_appended_variant_but_no_field_in_message() {
    assert_eq!(find_incompatibility::<new_variant::State>(false), None);
    assert!(find_incompatibility::<later::State>(false).unwrap().contains("schedules"));
}

type PoolFields = (Option<u64>, BTreeMap<String, (Duration, u32)>, Option<Duration>);

proptest! {
    #[test]
    fn decodes_every_encoded_state(pools: BTreeMap<String, PoolFields>, roles: Vec<(String, bool)>) {
        let pools = pools.into_iter().map(|(name, (quota_bytes, schedules, trash_retention))| {
            (name, later::Pool { quota_bytes, schedules, trash_retention })
        });
        let roles = roles.into_iter().map(|(name, is_mirror)| later::Role::Gateway { name, is_mirror });
        let state = later::State { pools: pools.collect(), roles: roles.collect(), members: vec![] };

        assert_eq!(decode_value(&encode_value(&state)), Ok(state));
    }

    #[test]
    fn decodes_damaged_bytes_without_panic(
        changes in proptest::collection::vec(any::<(usize, u8)>(), 1..4),
        length in 0..20usize,
    ) {
        let mut bytes = encode_value(&create_earlier_state());
        let full_length = bytes.len();
        assert!(length >= full_length || decode_value::<later::State>(&bytes[..length]).is_err());
        changes.into_iter().for_each(|(index, byte)| bytes[index % full_length] = byte);

        if let Ok(state) = decode_value::<later::State>(&bytes) {
            assert_eq!(decode_value(&encode_value(&state)), Ok(state));
        }
    }
}
