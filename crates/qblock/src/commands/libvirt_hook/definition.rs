//! The parts of a guest's XML definition that the hook reads and adds.

use std::net::IpAddr;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};
use qblock_client::ExportName;
use qblock_nbd::Address;
use roxmltree::{Document, Node};

const DEFAULT_NBD_PORT: &str = "10809";
const TOKEN_NAMESPACE: &str = "urn:qblock:migration";

pub struct Disk {
    pub export: ExportName,
    /// An ID is valid on one gateway, also for reads.
    pub needs_transfer: bool,
}

fn parse_definition(definition: &str) -> Result<Document<'_>> {
    Document::parse(definition).context("the guest's definition is no valid XML")
}

/// Lists the NBD disks that can be volumes: those with an ID, and bare names at the gateway's `addresses`.
pub fn list_disks(definition: &str, addresses: &[Address]) -> Result<Vec<Disk>> {
    let document = parse_definition(definition)?;
    let devices = find_child(document.root_element(), "devices");
    let disks = devices.iter().flat_map(Node::children).filter(|node| node.has_tag_name("disk"));
    let disks = disks.filter_map(|disk| {
        let source =
            find_child(disk, "source").filter(|it| it.attribute("protocol") == Some("nbd"))?;
        let export = ExportName::parse(source.attribute("name")?).ok()?;
        let is_volume = export.attachment_id.is_some()
            || find_child(source, "host")
                .is_some_and(|host| addresses.iter().any(|it| is_host_at(host, it)));
        let needs_transfer = export.attachment_id.is_some()
            || (export.snapshot_name.is_none() && find_child(disk, "readonly").is_none());
        is_volume.then_some(Disk { export, needs_transfer })
    });
    Ok(disks.collect())
}

/// Returns `definition` with `token` in its metadata, in place of an earlier one.
pub fn insert_token(definition: &str, token: &str) -> Result<String> {
    let document = parse_definition(definition)?;
    let element = format!("<qblock:migration xmlns:qblock='{TOKEN_NAMESPACE}' token='{token}'/>");
    let root = document.root_element();
    let insert_before = |node: Node| node.range().start..node.range().start;
    let metadata = find_child(root, "metadata");
    let mut children = metadata.iter().flat_map(Node::children);
    let earlier = children.find(|node| node.tag_name().namespace() == Some(TOKEN_NAMESPACE));
    let (range, text) = match (earlier, metadata.and_then(|it| it.first_element_child())) {
        (Some(earlier), _) => (earlier.range(), element),
        (None, Some(first)) => (insert_before(first), element),
        (None, None) => {
            let first = root.first_element_child().context("the guest's definition is empty")?;
            let range = metadata.map_or_else(|| insert_before(first), |empty| empty.range());
            (range, format!("<metadata>{element}</metadata>"))
        }
    };
    let mut definition = definition.to_owned();
    definition.replace_range(range, &text);
    Ok(definition)
}

fn is_host_at(host: Node, address: &Address) -> bool {
    match address {
        Address::Unix(path) => host.attribute("socket").is_some_and(|socket| {
            // `/var/run` is a link to `/run`.
            let resolve_links = |path: &Path| path.canonicalize().unwrap_or_else(|_| path.into());
            let get_inode = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
            // A bind mount gives a socket a second path.
            resolve_links(socket.as_ref()) == resolve_links(path)
                || get_inode(path).is_some_and(|inode| get_inode(socket.as_ref()) == Some(inode))
        }),
        Address::Tcp(address) => {
            let is_listening_ip = match host.attribute("name") {
                Some("localhost") => address.ip().is_loopback() || address.ip().is_unspecified(),
                name => name.and_then(|it| it.parse().ok()).is_some_and(|ip: IpAddr| {
                    ip == address.ip() || (ip.is_loopback() && address.ip().is_unspecified())
                }),
            };
            is_listening_ip
                && host.attribute("port").unwrap_or(DEFAULT_NBD_PORT).parse() == Ok(address.port())
        }
    }
}

fn find_child<'a, 'input>(node: Node<'a, 'input>, name: &str) -> Option<Node<'a, 'input>> {
    node.children().find(|child| child.has_tag_name(name))
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::{Address, insert_token, list_disks};

    #[test]
    fn lists_only_disks_that_can_be_volumes() {
        let (local, remote) =
            ("<host transport='unix' socket='/s'/>", "<host name='nas' port='1'/>");
        let disks = [
            ("nbd", "a&amp;b/5f0c61e2a94b7d38", remote, ""),
            ("nbd", "bare", local, ""),
            ("nbd", "loopback", "<host name='127.0.0.1'/>", ""),
            ("nbd", "localhost", "<host name='localhost' port='10809'/>", ""),
            ("nbd", "foreign", remote, ""),
            ("nbd", "other-port", "<host name='127.0.0.1' port='1'/>", ""),
            ("nbd", "other-socket", "<host transport='unix' socket='/t'/>", ""),
            ("nbd", "images/foreign.raw", local, ""),
            ("nbd", "golden@v1", local, ""),
            ("nbd", "shared", local, "<readonly/>"),
            ("nbd", "tools/5f0c61e2a94b7d38", local, "<readonly/>"),
            ("rbd", "pool/5f0c61e2a94b7d38", remote, ""),
        ]
        .map(|(protocol, name, host, flag)| {
            format!(
                "<disk><source protocol='{protocol}' name='{name}'>{host}</source>{flag}</disk>"
            )
        });
        let definition = format!("<domain><devices>{}<disk/></devices></domain>", disks.concat());

        let addresses = [Address::Unix("/s".into()), Address::Tcp(([127, 0, 0, 1], 10809).into())];

        let disks = list_disks(&definition, &addresses).unwrap();

        let list_names = |needs_transfer: bool| {
            let disks = disks.iter().filter(|disk| disk.needs_transfer == needs_transfer);
            Vec::from_iter(disks.map(|disk| disk.export.to_string()))
        };
        assert_eq!(
            list_names(true),
            ["a&b/5f0c61e2a94b7d38", "bare", "loopback", "localhost", "tools/5f0c61e2a94b7d38"]
        );
        assert_eq!(list_names(false), ["golden@v1", "shared"]);
    }

    #[test]
    fn replaces_token_and_keeps_other_metadata() {
        let element = "<qblock:migration xmlns:qblock='urn:qblock:migration' token='2'/>";
        let other = "<a:b xmlns:a='urn:a'>ü</a:b>";
        for (metadata, expected) in [
            (String::new(), element.to_owned()),
            ("<metadata/>".into(), element.into()),
            (format!("<metadata>{other}</metadata>"), format!("{element}{other}")),
        ] {
            let definition = format!("<domain>{metadata}<name>a</name></domain>");

            let actual = insert_token(&insert_token(&definition, "1").unwrap(), "2").unwrap();

            assert_eq!(
                actual,
                format!("<domain><metadata>{expected}</metadata><name>a</name></domain>")
            );
        }
    }

    #[test]
    fn refuses_truncated_definition_and_survives_mutated_one() {
        let definition = "<domain><devices><disk><source protocol='nbd' name='a/5f0c61e2a94b7d38'>\
                          <host name='::1'/></source></disk></devices></domain>";
        assert_eq!(list_disks(definition, &[]).unwrap().len(), 1);
        for seed in 0..2000 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let (start, end) = definition.split_at(rng.random_range(0..definition.len()));
            assert!(list_disks(start, &[]).is_err(), "seed={seed}");

            let mutated = format!("{start}{}{}", rng.random_range('\0'..'\u{100}'), &end[1..]);

            let count = list_disks(&mutated, &[]).map_or(0, |exports| exports.len());
            assert!(count <= 1, "seed={seed}");
            if let Ok(marked) = insert_token(&mutated, "1") {
                assert_eq!(list_disks(&marked, &[]).unwrap().len(), count, "seed={seed}");
            }
        }
    }
}
