//! Lists in pages. The cursor is the last name, so a change between two requests repeats and skips no other item.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::error::ApiResult;
use crate::extract::create_argument_failure;

const DEFAULT_LIMIT: usize = 100;
const MAX_LIMIT: usize = 1000;

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct PageQuery {
    /// The `next_after` of the previous page.
    pub after: Option<String>,
    #[param(minimum = 1, maximum = 1000, default = 100)]
    pub limit: Option<usize>,
}

/// A [`PageQuery`] for items that belong to pools.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct PoolPageQuery {
    /// Lists only this pool.
    pub pool: Option<String>,
    /// The `next_after` of the previous page.
    after: Option<String>,
    #[param(minimum = 1, maximum = 1000, default = 100)]
    limit: Option<usize>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Page<T> {
    /// In the byte order of their names.
    items: Vec<T>,
    /// The `after` of the next page, or null on the last one.
    next_after: Option<String>,
}

impl<T> Page<T> {
    pub fn map_items<U>(self, convert: impl FnMut(T) -> U) -> Page<U> {
        Page { items: self.items.into_iter().map(convert).collect(), next_after: self.next_after }
    }
}

impl PageQuery {
    pub fn select_page<T>(
        self,
        mut items: Vec<T>,
        get_name: impl Fn(&T) -> &String,
    ) -> ApiResult<Page<T>> {
        let limit = self.limit.unwrap_or(DEFAULT_LIMIT);
        if !(1..=MAX_LIMIT).contains(&limit) {
            let message = format!("limit must be between 1 and {MAX_LIMIT}, not {limit}");
            return Err(create_argument_failure(message));
        }
        items.retain(|item| Some(get_name(item)) > self.after.as_ref());
        items.sort_unstable_by(|first, second| get_name(first).cmp(get_name(second)));
        let next_after = (items.len() > limit).then(|| get_name(&items[limit - 1]).clone());
        items.truncate(limit);
        Ok(Page { items, next_after })
    }
}

impl PoolPageQuery {
    pub fn select_page<T>(
        self,
        mut items: Vec<T>,
        get_name: impl Fn(&T) -> &String,
        get_pool: impl Fn(&T) -> Option<&String>,
    ) -> ApiResult<Page<T>> {
        let Self { pool, after, limit } = self;
        items.retain(|item| pool.is_none() || get_pool(item) == pool.as_ref());
        PageQuery { after, limit }.select_page(items, get_name)
    }
}

#[cfg(test)]
mod tests {
    use super::PageQuery;

    #[test]
    fn lists_each_name_once_for_every_limit() {
        let names = Vec::from_iter(["b", "a", "ab", "ü", "B", "c"].map(String::from));
        for limit in 1..=names.len() + 1 {
            let (mut listed, mut after) = (Vec::new(), None);
            loop {
                let query = PageQuery { after, limit: Some(limit) };
                let page = query.select_page(names.clone(), |name| name).unwrap();
                assert!((1..=limit).contains(&page.items.len()), "page={page:?}");
                listed.extend(page.items);
                let Some(name) = page.next_after else { break };
                after = Some(name);
            }

            assert_eq!(listed, ["B", "a", "ab", "b", "c", "ü"], "limit={limit}");
        }
    }
}
