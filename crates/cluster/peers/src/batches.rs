//! Cutting a long list into messages. It goes by bytes, because a count says nothing of their size.

use kelpie_env::Bound;

use crate::Peers;

impl Peers {
    /// Runs of `items` that each weigh no more than a batch, unless one item alone does.
    pub fn batches<'a, T>(&self, items: &'a [T], weight: impl Fn(&T) -> usize) -> Vec<&'a [T]> {
        let batches = cut(items, self.rt().bounds().batch_bytes, weight);
        if batches.len() > 1 {
            self.rt().reached(Bound::BatchBytes);
        }
        batches
    }
}

fn cut<T>(mut items: &[T], limit: usize, weight: impl Fn(&T) -> usize) -> Vec<&[T]> {
    let mut batches = Vec::new();
    while !items.is_empty() {
        let mut total = 0;
        let fitting = items.iter().take_while(|item| {
            total += weight(item);
            total <= limit
        });
        let (batch, rest) = items.split_at(fitting.count().max(1));
        batches.push(batch);
        items = rest;
    }
    batches
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_item_that_goes_alone_passes_the_limit() {
        let expected: [&[usize]; 4] = [&[4, 6], &[1], &[25], &[3, 3]];
        assert_eq!(cut(&[4, 6, 1, 25, 3, 3], 10, |&weight| weight), expected);
    }
}
