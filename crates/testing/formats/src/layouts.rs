//! Describing the layouts in Rust source, one to a line, so that an addition leaves every other line as it was.
//!
//! It reads the source and not the built types, since most are private, and a list of them would miss the next.

use std::collections::BTreeSet;

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::ToTokens;
use syn::{Attribute, Field, ImplItem, Item, ItemEnum, ItemImpl, ItemStruct};
use xxhash_rust::xxh3::xxh3_64;

/// Marks the hash of code that lays bytes out itself. Only a person can tell whether a change to that only adds.
pub const BY_HAND: &str = "by hand";
/// A function that has any of these is such code.
const SIGNS_OF_LAYOUT: [&str; 5] =
    ["to_le_bytes", "to_be_bytes", ".put_u", "encode(&(", "encode_in_parts(&("];
const VERSION_CONSTANTS: [&str; 4] = ["FORMAT", "MAGIC", "VERSION", "PROTOCOL"];
/// Its structs are stored as JSON, whose readers pass over fields that they don't know.
const JSON_OWNER: &str = "backup";

#[derive(Default)]
pub struct Layouts {
    lines: BTreeSet<String>,
    /// Lines that count only if another has this name in it: aliases, constants, and the API's types, which are JSON
    /// unless a stored or sent type has them.
    if_named: Vec<(String, String)>,
}

impl Layouts {
    pub fn add_file(&mut self, owner: &str, source: &str) -> syn::Result<()> {
        syn::parse_file(source)?.items.iter().for_each(|item| self.add_item(owner, item));
        Ok(())
    }

    fn add_item(&mut self, owner: &str, item: &Item) {
        let (lines, only_if_named) = match item {
            Item::Mod(module) if !has(&module.attrs, "cfg", "test") => {
                return module
                    .content
                    .iter()
                    .flat_map(|(_, items)| items)
                    .for_each(|it| self.add_item(owner, it));
            }
            Item::Struct(it) if is_serialised(&it.attrs) => (
                describe_struct(it, owner == JSON_OWNER),
                has(&it.attrs, "derive", "ToSchema").then_some(&it.ident),
            ),
            Item::Enum(it) if is_serialised(&it.attrs) || has(&it.attrs, "repr", "u8") => {
                (describe_variants(it), has(&it.attrs, "derive", "ToSchema").then_some(&it.ident))
            }
            Item::Type(it) => (vec![format!("type {} = {}", it.ident, text(&it.ty))], Some(&it.ident)),
            Item::Const(it) => {
                let is_version = VERSION_CONSTANTS.iter().any(|word| it.ident.to_string().starts_with(word));
                (vec![format!("const {} = {}", it.ident, text(&it.expr))], (!is_version).then_some(&it.ident))
            }
            Item::Impl(it) => (describe_impl(it), None),
            Item::Fn(it) => (Vec::from_iter(describe_function(text(&it.sig.ident), &it.block)), None),
            Item::Macro(it) => match &it.ident {
                Some(name) => (vec![hashed(&format!("{name}!"), &it.mac.tokens)], Some(name)),
                None if it.mac.path.is_ident("id") || it.mac.path.is_ident("call") => {
                    (vec![text(&it.mac)], None)
                }
                None => return,
            },
            _ => return,
        };
        let lines = lines.into_iter().map(|line| format!("{owner}: {line}"));
        match only_if_named {
            Some(name) => {
                let bang = if matches!(item, Item::Macro(_)) { "!" } else { "" };
                self.if_named.extend(lines.map(|line| (format!("{name}{bang}"), line)));
            }
            None => self.lines.extend(lines),
        }
    }

    pub fn finish(mut self) -> BTreeSet<String> {
        let mut unread = Vec::from_iter(self.lines.clone());
        while let Some(line) = unread.pop() {
            // What a line defines isn't what it uses, but for a macro's name.
            let uses =
                if line.contains('!') { &line } else { line.split_once(['(', '=']).unwrap_or_default().1 };
            let names: BTreeSet<_> = uses.split(|letter| !is_in_word(letter) && letter != '!').collect();
            let in_scope = [owner_of(&line), "types", "node-api"];
            for (_, named) in self.if_named.extract_if(.., |(name, other)| {
                names.contains(name.as_str()) && in_scope.contains(&owner_of(other))
            }) {
                unread.push(named.clone());
                self.lines.insert(named);
            }
        }
        self.lines
    }
}

fn owner_of(line: &str) -> &str {
    line.split_once(':').expect("each line begins with its crate").0
}

fn has(attributes: &[Attribute], kind: &str, word: &str) -> bool {
    attributes.iter().any(|it| it.path().is_ident(kind) && text(&it.meta).contains(word))
}

fn is_serialised(attributes: &[Attribute]) -> bool {
    has(attributes, "derive", "Serialize") || has(attributes, "derive", "Deserialize")
}

fn serde_options(attributes: &[Attribute]) -> String {
    attributes
        .iter()
        .filter(|it| it.path().is_ident("serde"))
        .map(|it| format!(" {}", text(&it.meta)))
        .collect()
}

/// In JSON, a field that may be absent is an addition, and so has a line of its own.
fn describe_struct(item: &ItemStruct, is_json: bool) -> Vec<String> {
    let is_addition = |field: &&Field| is_json && has(&field.attrs, "serde", "Option::is_none");
    let (additions, others): (Vec<_>, Vec<_>) = item.fields.iter().partition(is_addition);
    let first = format!("{}{}{}", item.ident, describe_fields(others), serde_options(&item.attrs));
    let additions =
        additions.into_iter().map(|it| format!("{} may have {}", item.ident, describe_fields([it])));
    additions.chain([first]).collect()
}

/// With their names, or two fields of one type could change places unseen.
fn describe_fields<'a>(fields: impl IntoIterator<Item = &'a Field>) -> String {
    let described = fields.into_iter().map(|field| {
        let name = field.ident.as_ref().map_or_else(String::new, |name| format!("{name}: "));
        format!("{name}{}{}", text(&field.ty), serde_options(&field.attrs))
    });
    format!("({})", described.collect::<Vec<_>>().join(", "))
}

fn describe_variants(item: &ItemEnum) -> Vec<String> {
    let described = item.variants.iter().enumerate().map(|(index, variant)| {
        let number = variant.discriminant.as_ref().filter(|_| !is_serialised(&item.attrs));
        let number = number.map_or_else(|| index.to_string(), |(_, value)| text(value));
        let options = serde_options(&item.attrs) + &serde_options(&variant.attrs);
        format!("{} {number:0>2} {}{}{options}", item.ident, variant.ident, describe_fields(&variant.fields))
    });
    described.collect()
}

fn describe_impl(item: &ItemImpl) -> Vec<String> {
    let name = text(&item.self_ty);
    let implemented =
        item.trait_.as_ref().and_then(|(_, path, _)| Some(path.segments.last()?.ident.to_string()));
    let describe = |member: &ImplItem| match (implemented.as_deref(), member) {
        (Some("Call"), ImplItem::Const(it)) if it.ident == "KIND" => {
            Some(format!("{name} is {}", text(&it.expr)))
        }
        (Some("Call"), ImplItem::Type(it)) => Some(format!("{name}::{} = {}", it.ident, text(&it.ty))),
        (Some("Serialize" | "Deserialize"), ImplItem::Fn(it)) => {
            Some(hashed(&format!("{name}::{}", it.sig.ident), &it.block))
        }
        (_, ImplItem::Fn(it)) => describe_function(format!("{name}::{}", it.sig.ident), &it.block),
        _ => None,
    };
    item.items.iter().filter(|_| !has(&item.attrs, "cfg", "test")).filter_map(describe).collect()
}

fn describe_function(name: String, body: &syn::Block) -> Option<String> {
    let code = text(body);
    SIGNS_OF_LAYOUT.iter().any(|sign| code.contains(sign)).then(|| hashed(&name, body))
}

fn hashed(name: &str, code: &impl ToTokens) -> String {
    format!("{name}, {BY_HAND}: {:016x}", xxh3_64(text(code).as_bytes()))
}

fn is_in_word(letter: char) -> bool {
    letter.is_alphanumeric() || letter == '_'
}

/// Without comments, attributes, trailing commas or needless spaces.
fn text(code: &impl ToTokens) -> String {
    let mut text = String::new();
    write_tokens(code.to_token_stream(), &mut text);
    text
}

fn write_tokens(tokens: TokenStream, text: &mut String) {
    for token in tokens {
        match token {
            TokenTree::Group(_) if text.ends_with('#') => _ = text.pop(),
            TokenTree::Group(group) => {
                let [open, close] = match group.delimiter() {
                    Delimiter::Brace => ['{', '}'],
                    Delimiter::Bracket => ['[', ']'],
                    Delimiter::Parenthesis | Delimiter::None => ['(', ')'],
                };
                text.push(open);
                write_tokens(group.stream(), text);
                text.truncate(text.trim_end_matches(',').len());
                text.push(close);
            }
            token => {
                let word = token.to_string().replace('\n', " ");
                text.extend((text.ends_with(is_in_word) && word.starts_with(is_in_word)).then_some(' '));
                text.push_str(&word);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOURCE: &str = "
        /// A comment.
        #[derive(Serialize)] struct Append { first: u64, last: u64, limits: Limits, sum: Sum }
        #[derive(Serialize, ToSchema)] struct Limits { iops: u32 }
        #[derive(Serialize, ToSchema)] struct OnlyJson { count: i8 }
        #[derive(Deserialize)] enum Record { Write(u8), Trim, }
        #[repr(u8)] enum Kind { Append = 13 }
        type Sum = [u8; SUM_SIZE];
        const SUM_SIZE: usize = 17;
        const TIMEOUT: usize = 99;
        impl Call for Append { const KIND: Kind = Kind::Append; type Reply = bool; }
        id!(/** Of a slot. */ Slot(u16));
        fn header(a: u8, b: u8) -> Header { [a, b].map(u8::to_le_bytes) }
    ";

    fn after(from: &str, to: &str) -> BTreeSet<String> {
        assert!(SOURCE.contains(from));
        let mut layouts = Layouts::default();
        layouts.add_file("log", &SOURCE.replace(from, to)).unwrap();
        layouts.finish()
    }

    #[test]
    fn every_change_of_layout_takes_a_line_away() {
        for (from, to) in [
            ("first: u64, last: u64", "last: u64, first: u64"),
            ("sum: Sum", "sum: Sum, more: bool"),
            ("sum: Sum", "#[serde(skip)] sum: Sum"),
            ("iops: u32", "iops: i32"),
            ("Write(u8), Trim", "Write(u8), Zero, Trim"),
            ("= 13", "= 14"),
            ("= 17", "= 18"),
            ("Reply = bool", "Reply = u8"),
            ("Slot(u16)", "Slot(i16)"),
            ("[a, b]", "[b, a]"),
        ] {
            assert!(!after(from, to).is_superset(&after("", "")), "{to}");
        }
    }

    #[test]
    fn a_last_variant_only_adds_a_line_and_other_edits_change_none() {
        let (before, longer) = (after("", ""), after("Trim,", "Trim, Zero"));
        assert!(longer.is_superset(&before) && longer.len() == before.len() + 1);
        for (from, to) in [
            ("A comment", "Another"),
            ("Of a slot", "Its"),
            ("i8", "u8"),
            ("99", "9"),
            ("struct", "pub struct"),
        ] {
            assert_eq!(after(from, to), before, "{to}");
        }
    }
}
