//! Page cursors and subscription cursors. On a successor chain they name their chain, because its heights start again.

use mesa_api::{ErrorCode, RpcError, is_own_cursor, requires_cursor_chain};
use mesa_types::ChainId;

use crate::backend::{Backend, RpcResult};

impl Backend {
    /// Refuses the cursor in the parameter `name` if it may belong to another chain.
    pub fn check_cursor_chain(&self, name: &str, cursor_chain_id: Option<ChainId>) -> RpcResult<()> {
        if is_own_cursor(&self.genesis, self.chain_id, cursor_chain_id) {
            return Ok(());
        }
        let actual = cursor_chain_id.map_or("missing".into(), |id| id.to_string());
        let mut error = RpcError::from_values(ErrorCode::InvalidParams, name, actual, "", self.chain_id);
        error.message += "; heights start again after a disaster recovery, so an earlier cursor is invalid";
        Err(error)
    }

    /// Parses the result of [`Self::format_cursor`].
    pub fn parse_cursor(&self, cursor: Option<&str>) -> RpcResult<Option<(u64, u32)>> {
        let Some(text) = cursor else { return Ok(None) };
        let parse_parts = || {
            let mut parts = text.splitn(3, ':');
            let position = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
            Some((position, parts.next().map(str::parse).transpose().ok()?))
        };
        let (position, chain_id) = parse_parts().ok_or_else(|| {
            RpcError::new(ErrorCode::InvalidParams, "cursor is invalid, expected the nextCursor of a page")
        })?;
        self.check_cursor_chain("the chain id in cursor", chain_id).map(|()| Some(position))
    }

    /// Formats a page cursor of two integers.
    pub fn format_cursor(&self, (first, second): (u64, u32)) -> String {
        match requires_cursor_chain(&self.genesis) {
            true => format!("{first}:{second}:{}", self.chain_id),
            false => format!("{first}:{second}"),
        }
    }
}
