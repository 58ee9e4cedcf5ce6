# A field mask before each stored struct

## Problem

postcard is positional. Each field that was added to a volume's entry needed a new format version and a copy of the old type, and the node's
journal hid ten fields behind `serde(skip)` and trailing changes. Schedules, a trash, mirrors and separate snapshot entries will add more.

## Options

| Option | Why not |
| --- | --- |
| A map of extensions at the end of some structs | Needs a correct guess of which structs will grow |
| MessagePack or CBOR through serde | Names or markers enlarge the state, which full nodes have no space for. `Option<Option<T>>` does not survive |
| A derive with numbered fields, or protobuf | A second annotation or definition of every stored type |
| A field count before each struct | Cannot omit one optional field and keep a later one, so every default would be written, and would end the rollback |
| A length before each struct, so that old builds skip unknown fields | An old node would store a volume without its protection flag, and a rebuild would lose it |
| **A bit mask of the present fields** | Chosen: one byte for up to seven fields |

The sizes of the rejected encodings were not measured.

A group's entry has four structs in 10 to 19 bytes, and the map is most of a small node's journal. It stays positional, and can never gain a field.

## Messages

`StateUpdate` travels as its cluster version and a byte string, so a new field of an entry changes no method. The schema files showed two
methods that held bare entries, `Heartbeat` and `MeasureSnapshots`; both now wrap them. The format byte doubles as the active version, which merging raises. An old build therefore
refuses a finalized journal or catalog without a check of its own.

## Golden schemas

The wire test hashed 2,000 random samples for each method. It could not tell an appended variant from a changed field. The schema lists members, and keeps
encoded samples that must decode and encode to the same bytes. That one check catches both a missing `default` and a missing `skip_serializing_if`.
