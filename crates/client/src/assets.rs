//! Compares the assets of two validators. No proof covers an asset, and its decimals scale every amount.

use mesa_api::methods::GetAssets;
use mesa_api::{AssetInfo, ReadOptions};

use crate::checks::require;
use crate::{Client, ClientError};

impl Client {
    /// Reads the assets, and fails if another listed validator has other decimals, or another symbol or issuer, for one.
    /// If no other validator answers, they are one validator's word.
    pub async fn read_compared_assets(&self, options: ReadOptions) -> Result<Vec<AssetInfo>, ClientError> {
        let (index, response) = self
            .retry_race(|connection| async move { connection.read(&GetAssets {}, options).await })
            .await?;
        let Some((_, connection)) = self.find_second_validator(index).await else {
            return Ok(response.value);
        };
        let read_assets =
            async |options| Ok::<_, ClientError>(connection.read(&GetAssets {}, options).await?.value);
        let Ok(mut other_assets) = read_assets(ReadOptions::CONFIRMED).await else {
            return Ok(response.value);
        };
        // Only the second validator's lag makes the first one's slot matter, and a false slot must not skip the check.
        if other_assets.len() < response.value.len() {
            other_assets = read_assets(ReadOptions::CONFIRMED.with_min_slot(response.context.slot)).await?;
        }
        for (index, asset) in response.value.iter().enumerate() {
            let other =
                other_assets.get(index).map(|other| AssetInfo { supply: asset.supply, ..other.clone() });
            require!(
                other.as_ref() == Some(asset),
                "two validators disagree on an asset: {asset:?} and {other:?}"
            );
        }
        Ok(response.value)
    }
}
