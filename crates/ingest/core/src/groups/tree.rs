//! A sorted set of byte strings in the row index: a B+ tree whose root is kept by its owner.
//!
//! A page is a list of items, each a key with its length and, above the leaves, the number of a child page. A child's key is the least entry
//! below it, so nothing of an entry outlives the entry, as an erasure needs. The first child's key is empty. Pages are split but never merged:
//! one goes when it is empty.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::ops::Range;

use bucketsync_model::codec::{Malformed, Reader, put_bytes, put_varint};
use bucketsync_row_index::{Key, Value};
use foldhash::HashMap;
use itertools::Itertools;

use crate::IndexError;

/// Each change puts a page or two into the log, so they are small. A million entries of 22 bytes are six pages deep.
const PAGE_BYTES: usize = 384;
/// A page with fewer items is not split, however large they are.
const LEAST_ITEMS_TO_SPLIT: usize = 6;

const LACKS_AN_ENTRY: Malformed = Malformed("a group lacks one of its rows");

type Result<T = ()> = std::result::Result<T, IndexError>;
pub type Read<'a> = &'a dyn Fn(Key) -> Result<Value>;

#[derive(Clone, Debug, Default)]
pub struct Tree {
    len: u64,
    /// The levels below the root.
    height: u8,
    root: Vec<u8>,
}

/// The pages of one group's trees. Those on the way of a change stay here until the caller stores them.
#[derive(Clone, Debug)]
pub struct Pages {
    group: Key,
    /// How many numbers have been given out.
    pub count: u64,
    open: HashMap<u64, Page>,
    /// Of those that have changed, roughly.
    pub changed_bytes: usize,
}

#[derive(Clone, Debug, Default)]
struct Page {
    /// None if the page is gone.
    bytes: Vec<u8>,
    has_changed: bool,
}

impl Pages {
    pub fn new(group: Key, count: u64) -> Self {
        Self { group, count, open: HashMap::default(), changed_bytes: 0 }
    }

    pub fn changed(&self) -> impl Iterator<Item = (Key, &[u8])> {
        let changed =
            self.open.iter().filter(|(_, it)| it.has_changed).sorted_unstable_by_key(|(number, _)| **number);
        changed.map(|(number, it)| (self.group.page(*number), &*it.bytes))
    }

    fn get(&self, number: u64, read: Read) -> Result<Cow<'_, [u8]>> {
        let page = match self.open.get(&number) {
            Some(page) => Cow::Borrowed(&*page.bytes),
            None => Cow::Owned(read(self.group.page(number))?.into_vec()),
        };
        if page.is_empty() { Err(Malformed("a group lacks a page").into()) } else { Ok(page) }
    }

    /// The page must be [put](Self::put) back.
    fn take(&mut self, number: u64, read: Read) -> Result<Vec<u8>> {
        match self.open.get_mut(&number) {
            Some(page) if !page.bytes.is_empty() => Ok(std::mem::take(&mut page.bytes)),
            _ => Ok(self.get(number, read)?.into_owned()),
        }
    }

    fn put(&mut self, number: u64, bytes: Vec<u8>, has_changed: bool) {
        let page = self.open.entry(number).or_default();
        if has_changed && !std::mem::replace(&mut page.has_changed, true) {
            self.changed_bytes += bytes.len().max(PAGE_BYTES);
        }
        page.bytes = bytes;
    }

    /// Stores a page that has grown, in two halves if it is full. Returns the parent's item for the second half.
    fn put_grown(&mut self, number: u64, mut page: Vec<u8>, height: u8) -> Result<Option<Vec<u8>>> {
        let item = self.split(&mut page, height)?;
        self.put(number, page, true);
        Ok(item)
    }

    fn split(&mut self, page: &mut Vec<u8>, height: u8) -> Result<Option<Vec<u8>>> {
        if page.len() <= PAGE_BYTES {
            return Ok(None);
        }
        let all = items(page, height).collect::<Result<Vec<_>>>()?;
        if all.len() < LEAST_ITEMS_TO_SPLIT {
            return Ok(None);
        }
        let (middle, number) = (&all[all.len() / 2], self.next_number());
        let (item, start) = (encode_item(middle.key, Some(number)), middle.span.start);
        let first = if height == 0 {
            page[middle.span.clone()].to_vec()
        } else {
            encode_item(&[], Some(middle.child))
        };
        self.put(number, [&first, &page[middle.span.end..]].concat(), true);
        page.truncate(start);
        Ok(Some(item))
    }

    fn next_number(&mut self) -> u64 {
        self.count += 1;
        self.count
    }
}

struct Item<'p> {
    key: &'p [u8],
    /// 0 in a leaf.
    child: u64,
    span: Range<usize>,
}

fn items(page: &[u8], height: u8) -> impl Iterator<Item = Result<Item<'_>>> {
    let mut reader = Reader(page);
    std::iter::from_fn(move || {
        let start = page.len() - reader.0.len();
        (!reader.is_empty()).then(|| {
            let (key, child) = (reader.bytes()?, if height > 0 { reader.varint()? } else { 0 });
            Ok(Item { key, child, span: start..page.len() - reader.0.len() })
        })
    })
}

fn encode_item(key: &[u8], child: Option<u64>) -> Vec<u8> {
    let mut item = Vec::with_capacity(key.len() + 8);
    put_bytes(&mut item, key);
    child.into_iter().for_each(|child| put_varint(&mut item, child));
    item
}

/// The last item whose key is not above the entry.
fn floor<'p>(page: &'p [u8], height: u8, entry: &[u8]) -> Result<Option<Item<'p>>> {
    items(page, height)
        .take_while(|it| !it.as_ref().is_ok_and(|it| it.key > entry))
        .try_fold(None, |_, it| it.map(Some))
}

impl Tree {
    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn root_bytes(&self) -> usize {
        self.root.len()
    }

    pub fn first(&self, pages: &Pages, read: Read) -> Result<Option<Vec<u8>>> {
        self.find(pages, read, |page, height| items(page, height).next().transpose())
    }

    pub fn last(&self, pages: &Pages, read: Read) -> Result<Option<Vec<u8>>> {
        self.find(pages, read, |page, height| items(page, height).try_fold(None, |_, it| it.map(Some)))
    }

    pub fn contains(&self, entry: &[u8], pages: &Pages, read: Read) -> Result<bool> {
        Ok(self.find(pages, read, |page, height| floor(page, height, entry))?.is_some_and(|it| it == entry))
    }

    /// How many entries are less than this one, or greater, up to `most`. It reads no more than those.
    pub fn count(&self, side: Ordering, entry: &[u8], most: u64, pages: &Pages, read: Read) -> Result<u64> {
        let (mut count, mut unread, mut page) = (0, Vec::new(), (Cow::Borrowed(&*self.root), self.height));
        loop {
            let mut all = items(&page.0, page.1).collect::<Result<Vec<_>>>()?;
            if side.is_lt() {
                all.reverse();
            }
            if page.1 > 0 {
                unread.extend(all.iter().map(|it| (it.child, page.1 - 1)));
            } else {
                let found = all.iter().rev().take_while(|it| it.key.cmp(entry) == side).count();
                count += found as u64;
                if found < all.len() || count >= most {
                    unread.clear();
                }
            }
            let Some((number, height)) = unread.pop() else { return Ok(count.min(most)) };
            page = (pages.get(number, read)?, height);
        }
    }

    /// Goes down by the item that `choose` takes from each page.
    fn find(
        &self,
        pages: &Pages,
        read: Read,
        choose: impl for<'p> Fn(&'p [u8], u8) -> Result<Option<Item<'p>>>,
    ) -> Result<Option<Vec<u8>>> {
        let mut below = None::<Cow<[u8]>>;
        for height in (1..=self.height).rev() {
            let child = choose(below.as_deref().unwrap_or(&self.root), height)?.ok_or(LACKS_AN_ENTRY)?.child;
            below = Some(pages.get(child, read)?);
        }
        Ok(choose(below.as_deref().unwrap_or(&self.root), 0)?.map(|it| it.key.to_vec()))
    }

    /// The entry must be new.
    pub fn insert(&mut self, entry: &[u8], pages: &mut Pages, read: Read) -> Result {
        insert(&mut self.root, self.height, entry, pages, read)?;
        if let Some(second) = pages.split(&mut self.root, self.height)? {
            let number = pages.next_number();
            let root = [encode_item(&[], Some(number)), second].concat();
            pages.put(number, std::mem::replace(&mut self.root, root), true);
            self.height += 1;
        }
        self.len += 1;
        Ok(())
    }

    /// The entry must be there.
    pub fn remove(&mut self, entry: &[u8], pages: &mut Pages, read: Read) -> Result {
        remove(&mut self.root, self.height, entry, pages, read)?;
        while self.height > 0 {
            let first = items(&self.root, self.height).next().ok_or(LACKS_AN_ENTRY)??;
            if first.span.end < self.root.len() {
                break;
            }
            let only_child = first.child;
            (self.root, self.height) = (pages.take(only_child, read)?, self.height - 1);
            pages.put(only_child, Vec::new(), true);
        }
        self.len -= 1;
        Ok(())
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.len);
        out.push(self.height);
        put_bytes(out, &self.root);
    }

    pub fn decode(reader: &mut Reader) -> std::result::Result<Self, Malformed> {
        Ok(Self { len: reader.varint()?, height: reader.u8()?, root: reader.bytes()?.to_vec() })
    }
}

/// Returns whether the page has changed.
fn insert(page: &mut Vec<u8>, height: u8, entry: &[u8], pages: &mut Pages, read: Read) -> Result<bool> {
    let before = floor(page, height, entry)?;
    let item = match &before {
        Some(Item { child, .. }) if height > 0 => {
            let mut below = pages.take(*child, read)?;
            match insert(&mut below, height - 1, entry, pages, read)? {
                true => pages.put_grown(*child, below, height - 1)?,
                false => {
                    pages.put(*child, below, false);
                    None
                }
            }
        }
        Some(before) if before.key == entry => return Err(Malformed("a group has a row twice").into()),
        _ => Some(encode_item(entry, None)),
    };
    let at = before.map_or(0, |it| it.span.end);
    let Some(item) = item else { return Ok(false) };
    let end = page.len();
    page.extend_from_slice(&item);
    page.copy_within(at..end, at + item.len());
    page[at..at + item.len()].copy_from_slice(&item);
    Ok(true)
}

#[derive(Default)]
struct Removed {
    has_changed: bool,
    /// The least entry that is left below the page, if the entry was the least.
    new_least: Option<Vec<u8>>,
}

fn remove(page: &mut Vec<u8>, height: u8, entry: &[u8], pages: &mut Pages, read: Read) -> Result<Removed> {
    let found = floor(page, height, entry)?.filter(|it| height > 0 || it.key == entry);
    let Item { child, span, .. } = found.ok_or(LACKS_AN_ENTRY)?;
    if height > 0 {
        let mut below = pages.take(child, read)?;
        let Removed { has_changed, new_least } = remove(&mut below, height - 1, entry, pages, read)?;
        let is_gone = below.is_empty();
        pages.put(child, below, has_changed);
        match new_least {
            Some(least) if span.start > 0 => {
                page.splice(span, encode_item(&least, Some(child)));
                return Ok(Removed { has_changed: true, new_least: None });
            }
            _ if !is_gone => return Ok(Removed { has_changed: false, new_least }),
            _ => {}
        }
    }
    page.drain(span.clone());
    let next = items(page, height).next().filter(|_| span.start == 0).transpose()?;
    let Some((least, child, span)) = next.map(|it| (it.key.to_vec(), it.child, it.span)) else {
        return Ok(Removed { has_changed: true, new_least: None });
    };
    if height > 0 {
        page.splice(span, encode_item(&[], Some(child)));
    }
    Ok(Removed { has_changed: true, new_least: Some(least) })
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[derive(Default)]
    struct Stored {
        tree: Tree,
        count: u64,
        pages: RefCell<HashMap<Key, Vec<u8>>>,
        reads: Cell<usize>,
    }

    impl Stored {
        fn with<T>(&mut self, act: impl FnOnce(&mut Tree, &mut Pages, Read) -> Result<T>) -> T {
            let mut pages = Pages::new(Key::group(0, 1, &["g"]), self.count);
            let read = |key| {
                self.reads.set(self.reads.get() + 1);
                Ok(Value::from_slice(&self.pages.borrow()[&key]))
            };
            let outcome = act(&mut self.tree, &mut pages, &read).unwrap();
            self.count = pages.count;
            for (key, page) in pages.changed() {
                _ = if page.is_empty() {
                    self.pages.get_mut().remove(&key)
                } else {
                    self.pages.get_mut().insert(key, page.into())
                };
            }
            outcome
        }
    }

    #[test]
    fn a_tree_is_a_sorted_set_and_keeps_nothing_of_an_entry_that_has_gone() {
        let (mut random, mut stored, mut model) =
            (StdRng::seed_from_u64(1), Stored::default(), BTreeSet::new());
        let entry = |number: u32| {
            format!("<{number:05}>{}", "x".repeat([0, 30, 300][number as usize % 3])).into_bytes()
        };
        for step in 0..30_000 {
            let wanted = entry(random.random_range(0..1500));
            let adds = random.random_bool([0.9, 0.5, 0.0][step / 10_000]);
            let is_there = stored.with(|tree, pages, read| tree.contains(&wanted, pages, read));
            assert_eq!(is_there, model.contains(&wanted));
            if adds && model.insert(wanted.clone()) {
                stored.with(|tree, pages, read| tree.insert(&wanted, pages, read));
            } else if !adds && model.remove(&wanted) {
                stored.with(|tree, pages, read| tree.remove(&wanted, pages, read));
                let mut pages = stored.pages.get_mut().values().chain([&stored.tree.root]);
                assert!(step % 20 > 0 || !pages.any(|page| page.windows(7).any(|it| it == &wanted[..7])));
            }
            let ends =
                stored.with(|tree, pages, read| Ok([tree.first(pages, read)?, tree.last(pages, read)?]));
            assert_eq!(
                (ends, stored.tree.len()),
                ([model.first().cloned(), model.last().cloned()], model.len() as u64)
            );
        }
        model.iter().for_each(|entry| stored.with(|tree, pages, read| tree.remove(entry, pages, read)));
        assert_eq!((stored.pages.get_mut().len(), stored.tree.root.len()), (0, 0));
    }

    #[test]
    fn a_change_reads_a_page_more_for_each_tenfold_of_entries() {
        let (mut stored, entry) = (Stored::default(), |number: u64| format!("{number:021}").into_bytes());
        for number in 0..100_000 {
            stored.with(|tree, pages, read| tree.insert(&entry(number * 7919 % 100_003), pages, read));
        }
        stored.reads.set(0);
        stored.with(|tree, pages, read| tree.remove(&entry(7919), pages, read));
        assert!(stored.reads.get() <= 5, "{} pages", stored.reads.get());
    }
}
