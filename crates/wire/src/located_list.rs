//! The form in which a long list of [`Located`] objects is sent. Use it with `#[serde(with)]`.
//!
//! Each storage node is spelt out once, and the objects refer to it by its place among them.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::{Located, Object, Peer};

pub(crate) fn serialize<S: Serializer>(list: &[Located], serializer: S) -> Result<S::Ok, S::Error> {
    let (mut peers, mut places, mut objects) = (Vec::new(), BTreeMap::new(), Vec::new());
    for Located { object, storage_nodes } in list {
        let nodes = storage_nodes.iter().map(|peer| {
            *places.entry((&peer.name, &peer.address)).or_insert_with(|| {
                peers.push(peer);
                peers.len() - 1
            })
        });
        objects.push((object, Vec::from_iter(nodes)));
    }
    (peers, objects).serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Located>, D::Error> {
    let (peers, objects) = <(Vec<Peer>, Vec<(Object, Vec<usize>)>)>::deserialize(from)?;
    let locate = |(object, places): (Object, Vec<usize>)| {
        let nodes = places.into_iter().map(|place| peers.get(place).cloned());
        Some(Located { object, storage_nodes: nodes.collect::<Option<_>>()? })
    };
    let list: Option<_> = objects.into_iter().map(locate).collect();
    list.ok_or_else(|| D::Error::custom("an object names a storage node that is not listed"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::{MAX_MESSAGE_BYTES, MAX_STORAGE_NODES};

    #[derive(Serialize, Deserialize)]
    struct List(#[serde(with = "super")] Vec<Located>);

    #[test]
    fn the_blocks_of_ten_million_classes_on_a_thousand_nodes_fit_in_one_message() {
        let peer = |n| Peer {
            name: format!("node-{n}").into(),
            address: format!("node-{n}.training.example.com:7470").into(),
        };
        let peers = Vec::from_iter((0..1000).map(peer));
        let block = |n: usize| Located {
            object: Object { bytes: 1 << 30, ..Object::of(&n.to_le_bytes()) },
            storage_nodes: peers[n % 990..][..MAX_STORAGE_NODES].to_vec(),
        };
        let list = List((0..10_000_000 / 32).map(block).collect());
        let sent = postcard::to_stdvec(&list).unwrap();
        assert!(sent.len() < MAX_MESSAGE_BYTES / 8 * 7, "{} bytes", sent.len());
        let received: List = postcard::from_bytes(&sent).unwrap();
        let fields = |it: Located| (it.object, it.storage_nodes);
        assert!(list.0.into_iter().map(fields).eq(received.0.into_iter().map(fields)));
    }
}
