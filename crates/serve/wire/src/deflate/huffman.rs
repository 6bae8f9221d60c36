//! Canonical Huffman codes of limited length.

/// A symbol's code, with its bits in the order in which they are sent. An unused symbol has none.
#[derive(Clone, Copy, Default)]
pub struct Code {
    pub value: u16,
    pub bits: u8,
}

/// Makes a Huffman code for these counts, with no symbol over `max_bits`. The code is complete, as decoders demand, so
/// it has at least two symbols.
pub fn codes<const N: usize>(counts: [u32; N], max_bits: u8) -> [Code; N] {
    const SYMBOL_BITS: u32 = 9;
    // The symbols in use, the rarest first. Each is its count and then its number.
    let (mut leaves, mut others, mut rare, mut common) = ([0; N], [0; N], 0, 0);
    for (symbol, &count) in counts.iter().enumerate() {
        // Most of a sample's symbols count once, and those need no sorting.
        let is_used = count > 0 || rare + common + (N - symbol) <= 2;
        (leaves[rare], others[common]) = [count << SYMBOL_BITS | symbol as u32; 2].into();
        (rare, common) = (rare + usize::from(is_used & (count <= 1)), common + usize::from(count > 1));
    }
    others[..common].sort_unstable();
    let (used, leaves) = (rare + common, &mut leaves[..rare + common]);
    leaves[rare..].copy_from_slice(&others[..common]);

    // No code can be as long as the rarest symbols deserve. Raising their counts brings nearly all of them within the limit.
    let least_count = counts.iter().sum::<u32>() >> max_bits;
    let mut depths = leaf_depths::<N>(used, |leaf| (leaves[leaf] >> SYMBOL_BITS).max(least_count));
    limit(&mut depths[..used], max_bits);

    let mut lengths = [0; N];
    for (leaf, depth) in leaves.iter().zip(depths) {
        lengths[(leaf % (1 << SYMBOL_BITS)) as usize] = depth;
    }
    canonical(lengths)
}

/// Raises the leaves that are deeper than `max_bits`, and lowers others to make room. The rarest leaves come first.
fn limit(depths: &mut [u8], max_bits: u8) {
    if depths.iter().all(|&depth| depth <= max_bits) {
        return;
    }
    let (deepest, mut per_depth) = (usize::from(max_bits), [0usize; 16]);
    depths.iter().for_each(|&depth| per_depth[usize::from(depth).min(deepest)] += 1);
    let room: usize = (1..=deepest).map(|depth| per_depth[depth] << (deepest - depth)).sum();
    for _ in 1 << deepest..room {
        // A higher leaf goes down one level, and one of the deepest becomes its sibling.
        let higher =
            (1..deepest).rfind(|&depth| per_depth[depth] > 0).expect("the limit allows this many symbols");
        per_depth[higher] -= 1;
        per_depth[higher + 1] += 2;
        per_depth[deepest] -= 1;
    }
    let limited =
        (1..=max_bits).rev().flat_map(|depth| std::iter::repeat_n(depth, per_depth[usize::from(depth)]));
    depths.iter_mut().zip(limited).for_each(|(depth, limited)| *depth = limited);
}

/// The one code with these lengths that a decoder will assume (section 3.2.2).
pub fn canonical<const N: usize>(lengths: [u8; N]) -> [Code; N] {
    let (mut codes, mut per_length) = (lengths.map(|bits| Code { value: 0, bits }), [0u32; 16]);
    lengths.iter().for_each(|&bits| per_length[usize::from(bits)] += u32::from(bits > 0));
    let mut next = [0; 16];
    for bits in 1..16 {
        next[bits] = (next[bits - 1] + per_length[bits - 1]) << 1;
    }
    for code in codes.iter_mut().filter(|code| code.bits > 0) {
        code.value = (next[usize::from(code.bits)] as u16).reverse_bits() >> (16 - code.bits);
        next[usize::from(code.bits)] += 1;
    }
    codes
}

/// Huffman's algorithm for leaves in rising weight. Branches are made in rising weight too, so the lightest
/// node is always at the front of one of the two lists.
fn leaf_depths<const N: usize>(leaves: usize, weight: impl Fn(usize) -> u32) -> [u8; N] {
    let (mut leaf_parents, mut branch_parents, mut branch_weights) = ([0u16; N], [0u16; N], [0; N]);
    let (mut leaf, mut branch) = (0, 0);
    let root = leaves - 2;
    for parent in 0..=root {
        for _ in 0..2 {
            if leaf < leaves && (branch == parent || weight(leaf) <= branch_weights[branch]) {
                branch_weights[parent] += weight(leaf);
                leaf_parents[leaf] = parent as u16;
                leaf += 1;
            } else {
                branch_weights[parent] += branch_weights[branch];
                branch_parents[branch] = parent as u16;
                branch += 1;
            }
        }
    }
    let mut branch_depths = [0; N];
    for branch in (0..root).rev() {
        branch_depths[branch] = branch_depths[usize::from(branch_parents[branch])] + 1;
    }
    std::array::from_fn(
        |leaf| if leaf < leaves { branch_depths[usize::from(leaf_parents[leaf])] + 1 } else { 0 },
    )
}
