//! Fails when a message or a stored structure changes shape and its version does not.
//!
//! `formats/NAME-VERSION.txt` lists the definition of every serialized type that a format can
//! contain. The test makes the list again from the source code, and compares the two. It reads the
//! source because our generic and validated types defeat tracing at run time.

use std::{
    collections::{BTreeMap, BTreeSet},
    env, fs,
    path::{Path, PathBuf},
};

use quote::ToTokens;
use rotamax_algorithm::RECIPE;
use rotamax_wire::versions::{NODE_FOLDER, PROTOCOL, RECORDS};
use syn::{Attribute, Item};

/// The crates that define what is sent or stored.
const CRATES: &[&str] = &[
    "algorithm",
    "base",
    "features",
    "ingest",
    "kernel",
    "leader",
    "model",
    "runtime",
    "sources",
    "wire",
    "worker",
];

/// A type's name, and the crate that defines it.
type Name = (String, &'static str);

fn crates_folder() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

fn source_files(path: PathBuf) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(&path) else { return vec![path] };
    entries.flat_map(|entry| source_files(entry.unwrap().path())).collect()
}

/// The words that may name types. One that is followed by a parenthesis is a variant.
fn words(text: &str) -> impl Iterator<Item = &str> {
    let is_separator = |c: char| !c.is_alphanumeric() && c != '_';
    let words = text.split_inclusive(is_separator).filter(|word| !word.ends_with('('));
    words.map(move |word| word.trim_end_matches(is_separator))
}

fn text(tokens: impl ToTokens) -> String {
    let spaced = tokens.to_token_stream().to_string();
    let tight = [(" < ", "<"), (" >", ">"), (" ,", ","), (" :: ", "::"), ("# [serde ", "#[serde")];
    tight.into_iter().fold(spaced, |text, (from, to)| text.replace(from, to))
}

/// Comments, visibility and other derives do not change a format, so they are left out.
fn serde_attributes(attributes: &[Attribute]) -> String {
    attributes.iter().filter(|it| it.path().is_ident("serde")).map(|it| text(it) + " ").collect()
}

fn fields(fields: &syn::Fields) -> Vec<String> {
    let field = |field: &syn::Field| {
        let name = field.ident.as_ref().map_or(String::new(), |name| format!("{name}: "));
        format!("{}{name}{}", serde_attributes(&field.attrs), text(&field.ty))
    };
    fields.iter().map(field).collect()
}

/// An item's name and the lines of its definition, if it has a part in serialization.
fn describe(item: &Item) -> Option<(String, Vec<String>)> {
    let is_serialized = |attributes: &[Attribute]| {
        attributes.iter().any(|it| it.path().is_ident("derive") && text(it).contains("erialize"))
    };
    let (name, attributes, members) = match item {
        Item::Struct(it) if is_serialized(&it.attrs) => (&it.ident, &it.attrs, fields(&it.fields)),
        // The keys of records are not serialized, but they are part of the format.
        Item::Enum(it) if is_serialized(&it.attrs) || it.ident == "Key" || it.ident == "JobKey" => {
            let variant = |it: &syn::Variant| {
                format!(
                    "{}{}({})",
                    serde_attributes(&it.attrs),
                    it.ident,
                    fields(&it.fields).join(", ")
                )
            };
            (&it.ident, &it.attrs, it.variants.iter().map(variant).collect())
        }
        Item::Type(it) => (&it.ident, &it.attrs, vec![format!("= {}", text(&it.ty))]),
        // This macro ends with `Requests -> Replies { Request -> Reply, ... }`.
        Item::Macro(it) if it.mac.path.is_ident("request_enum") => {
            let tokens = Vec::from_iter(it.mac.tokens.clone().into_iter().map(text));
            let [.., name, _, _, _, pairs] = &tokens[..] else { return None };
            let pairs = pairs.trim_matches(['{', '}', ' ']).split_terminator(',');
            return Some((name.clone(), pairs.map(|it| it.trim().into()).collect()));
        }
        Item::Impl(it) => {
            let (name, implemented) = (text(&it.self_ty), text(&it.trait_.as_ref()?.1));
            let spells_keys = name == "Key" && implemented.ends_with("Display");
            let is_wanted = spells_keys || implemented == "Serialize";
            return is_wanted.then(|| (name, it.items.iter().map(text).collect()));
        }
        _ => return None,
    };
    let attributes =
        Some(serde_attributes(attributes).trim().to_owned()).filter(|it| !it.is_empty());
    Some((name.to_string(), attributes.into_iter().chain(members).collect()))
}

fn definitions() -> BTreeMap<Name, Vec<String>> {
    let mut all = BTreeMap::<Name, Vec<String>>::new();
    for &home in CRATES {
        let mut files = source_files(crates_folder().join(home).join("src"));
        assert!(files.len() > 1, "there is no crate {home}");
        files.retain(|file| file.extension().is_some_and(|extension| extension == "rs"));
        files.sort();
        for file in files {
            let parsed = syn::parse_file(&fs::read_to_string(file).unwrap()).unwrap();
            for (name, lines) in parsed.items.iter().filter_map(describe) {
                all.entry((name, home)).or_default().extend(lines);
            }
        }
    }
    all
}

/// The definitions of `roots`, and of every type that they mention. A name means the type in the
/// same crate if there is one, and otherwise those of that name in the other crates. A root is in
/// `wire`, unless it is given as `CRATE::NAME`.
fn shape<'a>(roots: impl IntoIterator<Item = &'a str>) -> String {
    let all = definitions();
    let resolve = |word: &str, from: &'static str| -> Vec<&Name> {
        let named = all.keys().filter(|(name, _)| name == word);
        let is_local = all.contains_key(&(word.to_owned(), from));
        named.filter(|(_, home)| !is_local || *home == from).collect()
    };
    let resolve_root = |root: &str| {
        let (home, name) = root.split_once("::").unwrap_or(("wire", root));
        resolve(name, CRATES.iter().find(|&&it| it == home).unwrap())
    };
    let mut pending: Vec<&Name> = roots.into_iter().flat_map(resolve_root).collect();
    let mut reached = BTreeSet::new();
    while let Some(name) = pending.pop() {
        if reached.insert(name) {
            pending.extend(
                all[name].iter().flat_map(|it| words(it)).flat_map(|it| resolve(it, name.1)),
            );
        }
    }
    let entry = |name: &Name| format!("{}\n    {}\n", name.0, all[name].join("\n    "));
    reached.into_iter().map(entry).collect()
}

fn check(format: &str, version: u32, shape: &str) {
    let name = format!("wire/tests/formats/{format}-{version}.txt");
    let path = crates_folder().join(&name);
    // The variable saves writing the file by hand. It is off because a missing file must fail the
    // test. Turn it on after a deliberate change of a format. Its gain was not measured, and no
    // journal entry covers it.
    if !path.exists() && env::var_os("ROTAMAX_RECORD_FORMATS").is_some() {
        fs::write(&path, shape).unwrap();
    }
    let recorded = fs::read_to_string(&path).unwrap_or_default();
    let difference = recorded.lines().zip(shape.lines()).find(|(old, new)| old != new);
    assert!(
        recorded == shape,
        "the source does not match crates/{name}; the first difference is {difference:?}. Raise the \
         format's version, write its migration, and run this \
         test with ROTAMAX_RECORD_FORMATS=1. See CONTRIBUTING.md#changing-bits-or-formats"
    );
}

#[test]
fn messages_have_the_shape_of_their_version() {
    // Nodes of two recipes would give different bits for one task, so they must refuse each other.
    let messages = shape(["Request", "Command", "Report", "Query", "Reply"]);
    check("protocol", PROTOCOL.number(), &format!("recipe {RECIPE}\n{messages}"));
}

#[test]
fn records_have_the_shape_of_their_version() {
    // That file defines each key, and its comments name the type of each value.
    let named = words(include_str!("../src/record.rs"));
    check("records", RECORDS.number(), &shape(named.chain(["RecordLineage", "Alarm"])));
}

/// `Stored` is a catalogue's header. Blocks are not serialized, and have versions of their own.
#[test]
fn objects_and_replicas_have_the_shape_of_their_version() {
    let shape = shape([
        "DataStats",
        "ClassOrder",
        "features::Stored",
        "Schedule",
        "RecordChange",
        "LogPosition",
    ]);
    check("node-folder", NODE_FOLDER.number(), &shape);
}

/// Returns the value of a private constant, from its source.
fn constant(source: &str, name: &str) -> u32 {
    let (_, rest) = source.split_once(&format!("const {name}: u32 = ")).unwrap();
    rest.split_once(';').unwrap().0.parse().unwrap()
}

#[test]
fn models_have_the_shape_of_their_version() {
    let folder = constant(include_str!("../../model/src/folder/manifest.rs"), "FORMAT");
    check("model-folder", folder, &shape(["Manifest", "features::Stored", "Schedule"]));
    let compact = constant(include_str!("../../model/src/compact/format.rs"), "VERSION");
    check("compact-file", compact, &shape(["Description", "features::Stored"]));
}

#[test]
fn the_guide_to_upgrading_gives_the_present_versions() {
    let guide = include_str!("../../../docs/recovery.md");
    for (name, version) in [
        ("network protocol", PROTOCOL),
        ("etcd records", RECORDS),
        ("node folder format", NODE_FOLDER),
    ] {
        assert!(guide.contains(&format!("| the {name} | {} |", version.number())), "{name}");
    }
}
