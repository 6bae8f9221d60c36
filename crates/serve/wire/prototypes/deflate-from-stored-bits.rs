//! What compressing a night's download costs, on 30 downloads in the folder $SAMPLE. `splice` is stored wire form: each op's values are
//! kept as bits in one fixed Huffman code, and a download only adds matches for the names between them.
use bucketsync_wire::{Body, EncodedLines, Encoding, Format};
#[repr(C)] struct Time(i64, i64);
unsafe extern "C" { fn clock_gettime(clock: i32, time: *mut Time) -> i32; }
fn cpu() -> f64 { let mut t = Time(0, 0); unsafe { clock_gettime(3, &mut t) }; t.0 as f64 * 1e6 + t.1 as f64 / 1e3 }
fn stats(mut v: Vec<f64>) -> String { v.sort_by(f64::total_cmp); format!("{:.0} us (best {:.0})", v[v.len() / 2], v[0]) }
use std::{collections::HashMap, hint::black_box};
const LB: [u16; 29] = [3,4,5,6,7,8,9,10,11,13,15,17,19,23,27,31,35,43,51,59,67,83,99,115,131,163,195,227,258];
fn lsym(l: usize) -> (usize, u32, u64) { let s = LB.partition_point(|&b| b as usize <= l) - 1; (257 + s, if s < 8 || s == 28 { 0 } else { (s as u32 - 4) / 4 }, (l - LB[s] as usize) as u64) }
#[inline(always)] fn dsym(d: usize) -> (usize, u32, u64) { let d = d as u32 - 1; if d < 4 { return (d as usize, 0, 0) } let e = d.ilog2() - 1; ((2 * e + 2 + (d >> e & 1)) as usize, e, (d & ((1 << e) - 1)) as u64) }
fn huff(c: &[u64]) -> Vec<(u64, u32)> { let floor = c.iter().sum::<u64>() / 8000 + 1; let mut len = vec![0u32; c.len()];
    let mut h: Vec<(u64, Vec<usize>)> = c.iter().enumerate().map(|(i, &n)| (n.max(floor), vec![i])).collect();
    while h.len() > 1 { h.sort_by_key(|x| !x.0); let (a, b) = (h.pop().unwrap(), h.pop().unwrap()); let v = [a.1, b.1].concat(); v.iter().for_each(|&i| len[i] += 1); h.push((a.0 + b.0, v)) }
    let (mut code, mut out) = (0u32, vec![(0, 0); c.len()]); for l in 1..=15 { for i in 0..c.len() { if len[i] == l { out[i] = ((code.reverse_bits() >> (32 - l)) as u64, l); code += 1 } } code <<= 1 } assert!(len.iter().all(|&l| l <= 15)); out }
struct W { b: Vec<u8>, at: usize, acc: u64, n: u32 }
impl W { fn new() -> W { W { b: vec![0; 1 << 20], at: 0, acc: 0, n: 0 } }
    #[inline(always)] fn put(&mut self, v: u64, n: u32) { self.acc |= v << self.n; self.n += n; self.b[self.at..self.at + 8].copy_from_slice(&self.acc.to_le_bytes()); self.at += self.n as usize / 8; self.acc >>= self.n & !7; self.n &= 7 } }
enum T { Lit(u8), Own(usize, usize), Name(usize) }
fn find(h: &[u8], n: &[u8]) -> Option<usize> { h.windows(n.len()).position(|w| w == n) }
fn main() {
    let texts: Vec<Vec<u8>> = (0..30).map(|n| std::fs::read(format!("{}/{n:03}", std::env::var("SAMPLE").unwrap())).unwrap()).collect(); let n = texts.len();
    let docs = |t: &[u8]| { let (mut v, mut p) = (vec![], 0); while p < t.len() { let l = u32::from_le_bytes(t[p..p + 4].try_into().unwrap()) as usize; v.push(p..p + l); p += l } v };
    println!("mean plain {} B, {} ops", texts.iter().map(Vec::len).sum::<usize>() / n, texts.iter().map(|t| t.windows(7).filter(|w| w == b"\x02op_id\0").count()).sum::<usize>() / n);
    // The text between values. Where each was last sent is all that a download keeps.
    let mut names: Vec<Vec<u8>> = ["\x02op_id\0\x11\0\0\0219902325", "\0\x02op\0\x04\0\0\0PUT\0\x10checksum\0\0\0\0\0\x02subkey\0\x0c\0\0\0", "\0\x02op\0\x04\0\0\0PUT\0\x10checksum\0", "\0\x02op\0\x07\0\0\0REMOVE\0\x10checksum\0", "\x02subkey\0\x0c\0\0\0",
        "\0\x02object_type\0\x0c\0\0\0inspections\0\x02object_id\0%\0\0\0", "\0\x02object_type\0\x0c\0\0\0work_orders\0\x02object_id\0%\0\0\0", "\0\x02object_type\0\x0b\0\0\0crew_notes\0\x02object_id\0%\0\0\0", "\0\x02data\0", "\x01\0\0{\"id\":\"", "\",\"slot\":", ",\"work_order_id\":\"", ",\"crew_id\":\"",
        "\",\"status\":\"", "\",\"reading\":", ",\"body\":\"", "\",\"due_us\":", ",\"written_us\":", ",\"peer\":", "}\0\0\x03", "\0\0\x03data\0", "\0\0\x02bucket\0@\0\0\0work_order#7f3a91c2e5d0[\"", "\"]\0\x04data\0", "\"]\0\x10checksum\0", "\x10count\0", "\0\0\0\x04subscriptions\0\x1a\0\0\0\x030\0\x12\0\0\0\x10default\0\x02\0\0\0\0\0\0\x03"].map(|s| s.as_bytes().to_vec()).into();
    // With an argument, that many frequent words (of at most 8 bytes, as FSST's symbols are) count as names too.
    let mut freq: HashMap<&[u8], usize> = HashMap::new();
    for t in &texts { for w in t.split_inclusive(|&b| b == b' ' || b == b'"' || b == b':') { let w = &w[..w.len().min(8)]; let w = w.strip_suffix(b"\"").unwrap_or(w);
        if w.len() >= 4 && (w.iter().all(|b| b.is_ascii_lowercase() || b" _".contains(b)) || w.len() == 8 && w.iter().all(u8::is_ascii_digit)) { *freq.entry(w).or_default() += 1 } } }
    let mut freq: Vec<_> = freq.into_iter().collect(); freq.sort_by_key(|(w, c)| (!(c * w.len()), *w));
    let mut words: Vec<_> = freq.iter().take(std::env::args().nth(1).map_or(0, |a| a.parse().unwrap())).map(|w| w.0.to_vec()).collect(); words.sort_by_key(|w| !w.len()); names.extend(words); let fixed = names.len();
    let mut keys: HashMap<Vec<u8>, usize> = HashMap::new();
    let toks: Vec<Vec<T>> = texts.iter().map(|t| { let (mut v, mut p, mut op) = (vec![], 0, 0);
        for d in docs(t) { if let Some(q) = find(&t[d.clone()][..d.len().min(80)], b"[\"") { let k = t[d.start + q + 2..][..36].to_vec(); keys.entry(k.clone()).or_insert_with(|| { names.push(k); names.len() - 1 }); } }
        while p < t.len() {
            let name = names[..fixed].iter().position(|s| t[p..].starts_with(s)).or_else(|| keys.get(t.get(p..p + 36)?).copied());
            if let Some(i) = name { if i == 0 { op = p } v.push(T::Name(i)); p += names[i].len(); continue }
            let own = (p + 8 <= t.len()).then(|| find(&t[op.max(p.saturating_sub(400))..p], &t[p..p + 8])).flatten().map(|q| q + op.max(p.saturating_sub(400)));
            if let Some(q) = own { let l = (0..36).take_while(|&i| t.get(p + i) == Some(&t[q + i])).count(); v.push(T::Own(l, p - q)); p += l } else { v.push(T::Lit(t[p])); p += 1 } } v }).collect();
    let (mut lc, mut dc) = (vec![0u64; 286], vec![0u64; 30]); dc[14..24].fill(12000); if fixed > 26 { dc[22..30].fill(12000) }
    for t in toks.iter().flatten() { match *t { T::Lit(b) => lc[b as usize] += 1, T::Own(l, d) => { lc[lsym(l).0] += 1; dc[dsym(d).0] += 1 } T::Name(i) => lc[lsym(names[i].len()).0] += 1 } }
    let (lh, dh) = (huff(&lc), huff(&dc));
    let pack = |parts: &[(u64, u32)]| { let (mut out, mut acc, mut k) = (vec![], 0u64, 0); for &(v, b) in parts { if k + b > 56 { out.push(acc << 6 | k as u64); (acc, k) = (0, 0) } acc |= v << k; k += b } if k > 0 { out.push(acc << 6 | k as u64) } out };
    let len_bits = |l| { let (s, e, x) = lsym(l); (lh[s].0 | x << lh[s].1, lh[s].1 + e) };
    let name_info: Vec<_> = names.iter().map(|s| (s.len(), len_bits(s.len()), pack(&s.iter().map(|&b| lh[b as usize]).collect::<Vec<_>>()))).collect();
    // Stored form: (name, words of bits that follow it, their plain length).
    let stored: Vec<(Vec<(u16, u8, u16)>, Vec<u64>)> = toks.iter().map(|ts| { let (mut segs, mut words, mut parts, mut name, mut plain) = (vec![], vec![], vec![], u16::MAX, 0);
        for t in ts.iter().chain([&T::Name(0)]) { match *t { T::Lit(b) => { parts.push(lh[b as usize]); plain += 1 } T::Own(l, d) => { let (s, e, x) = dsym(d); parts.extend([len_bits(l), dh[s], (x, e)]); plain += l as u16 }
            T::Name(i) => { let w = pack(&parts); segs.push((name, w.len() as u8, plain)); words.extend(w); parts.clear(); (name, plain) = (i as u16, 0) } } } (segs, words) }).collect();
    let mut head = vec![(4, 3), (29, 5), (29, 5), (15, 4), (0, 9)]; head.extend([(4, 3); 16]); head.extend(lh.iter().chain(&dh).map(|c| ((c.1.reverse_bits() >> 28) as u64, 4))); let head = pack(&head);
    let (mut w, mut seen, mut base) = (W::new(), vec![0usize; names.len()], 1 << 20);
    let mut splice = |i: usize, w: &mut W| { (w.at, w.acc, w.n) = (0, 0, 0); base += 1 << 20; let (mut pos, (segs, words)) = (base, &stored[i]); let mut words = words.iter();
        for h in &head { w.put(h >> 6, *h as u32 & 63) }
        for &(name, count, plain) in segs { if name != u16::MAX { let (len, (lv, ln), lit) = &name_info[name as usize]; let d = pos - std::mem::replace(&mut seen[name as usize], pos);
                if d <= 32768 { let (s, e, x) = dsym(d); w.put(lv | (dh[s].0 | x << dh[s].1) << ln, ln + dh[s].1 + e) } else { for h in lit { w.put(h >> 6, *h as u32 & 63) } } pos += len }
            for h in words.by_ref().take(count as usize) { w.put(h >> 6, *h as u32 & 63) } pos += plain as usize }
        w.put(lh[256].0, lh[256].1); w.put(3, 10); w.at + 1 };
    for i in 0..n { let len = splice(i, &mut w); let mut out = Vec::with_capacity(1 << 20); flate2::Decompress::new(false).decompress_vec(&w.b[..len], &mut out, flate2::FlushDecompress::Finish).unwrap(); assert!(out == texts[i]) }
    let lines: Vec<_> = texts.iter().map(|t| EncodedLines::of(t, Format::Bson, Encoding::Identity)).collect();
    let ours = |i: usize, e| { let mut b = Body::new(Format::Bson, e); b.block(&lines[i]); black_box(b.take()).iter().map(|c| c.len()).sum::<usize>() };
    let (mut buf, mut buf2, mut buf3) = (vec![0; 1 << 20], vec![0; 1 << 20], vec![0; 1 << 20]);
    let (mut z1, mut z3) = (zstd::bulk::Compressor::new(1).unwrap(), zstd::bulk::Compressor::new(-3).unwrap());
    let mut ways: Vec<(&str, Box<dyn FnMut(usize) -> usize>)> = vec![("ours, gzip", Box::new(|i| ours(i, Encoding::Gzip))), ("ours, zstd", Box::new(|i| ours(i, Encoding::Zstd))),
        ("zstd 1", Box::new(|i| z1.compress_to_buffer(&texts[i], &mut buf[..]).unwrap())), ("zstd -3", Box::new(|i| z3.compress_to_buffer(&texts[i], &mut buf2[..]).unwrap())),
        ("crc32 alone", Box::new(|i| black_box(crc32fast::hash(&texts[i])) as usize * 0)),
        ("ours, each line by itself", Box::new(|i| docs(&texts[i]).into_iter().map(|d| EncodedLines::of(&texts[i][d], Format::Bson, Encoding::Gzip).len()).sum())), ("splice (inflates to the same)", Box::new(|i| splice(i, &mut w)))];
    let mut times = vec![(vec![], 0); ways.len()];
    for _ in 0..40 { for ((_, f), t) in ways.iter_mut().zip(&mut times) { let c = cpu(); t.1 = (0..n).map(&mut *f).sum::<usize>() / n; t.0.push((cpu() - c) / n as f64) } }
    for ((name, _), (v, b)) in ways.iter().zip(times) { println!("{name:32} {}  {b} B", stats(v)) }
}
