//! Fetching a whole diff, page by page.

use kelpie_node_api::{DiffPage, Refusal, check_name};

use super::{Client, ClientError, path};

impl Client {
    /// All that may differ between two snapshots of a disk, as one page. Without `old`, that is all the data of `new`.
    pub async fn diff(&self, disk: &str, old: Option<&str>, new: &str) -> Result<DiffPage, ClientError> {
        old.into_iter().chain([new]).try_for_each(check_name)?;
        let old = old.map(|old| format!("&old={old}")).unwrap_or_default();
        let target = path(disk, &format!("/diff?new={new}{old}"))?;
        let mut whole: DiffPage = self.get(target.clone()).await?;
        while whole.end < whole.size {
            let page: DiffPage = self.get(format!("{target}&offset={}", whole.end)).await?;
            if (&page.old_id, &page.new_id) != (&whole.old_id, &whole.new_id) {
                return Err(Refusal::Superseded.into());
            }
            page.changes.into_iter().for_each(|range| range.append_to(&mut whole.changes));
            whole.end = page.end;
        }
        Ok(whole)
    }
}
