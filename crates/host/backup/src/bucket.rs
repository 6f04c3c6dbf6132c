//! Listing a folder in S3, whatever other programs have put there.

use std::collections::BTreeMap;

use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Error::{BadSegment, EmptySegment};
use object_store::path::Path;

use crate::format::File;

const PAGE_SIZE_MAX: usize = 1000;

pub struct Bucket {
    pub store: AmazonS3,
    pub prefix: Path,
}

impl Bucket {
    /// The library fails a whole page at a key that it can't represent. So pages shrink until that key is alone.
    pub async fn list(&self, folder: &str) -> object_store::Result<BTreeMap<File, u64>> {
        let root = if self.prefix.as_ref().is_empty() { String::new() } else { format!("{}/", self.prefix) };
        let (folder, mut files) = (format!("{root}{folder}/"), BTreeMap::new());
        let (mut from, mut size) = (PaginatedListOptions::default(), PAGE_SIZE_MAX);
        loop {
            let options = PaginatedListOptions { max_keys: Some(size), ..from.clone() };
            match self.store.list_paginated(Some(&folder), options).await {
                Ok(page) => {
                    files.extend(page.result.objects.iter().filter_map(|it| {
                        File::parse(it.location.as_ref().strip_prefix(&root)?).zip(Some(it.size))
                    }));
                    if page.page_token.as_deref().is_none_or(str::is_empty) {
                        return Ok(files);
                    }
                    (from.page_token, from.offset, size) =
                        (page.page_token, None, PAGE_SIZE_MAX.min(2 * size));
                }
                Err(object_store::Error::InvalidPath { .. }) if size > 1 => size /= 2,
                Err(object_store::Error::InvalidPath {
                    source: BadSegment { path, .. } | EmptySegment { path },
                }) if from.offset.as_ref() < Some(&path) => {
                    (from.page_token, from.offset) = (None, Some(path));
                }
                Err(error) => return Err(error),
            }
        }
    }
}
