"""A world whose files belong to two sites."""

from msgspec.structs import replace

from detnewton.config.coordinator import SnapshotSettings
from detnewton.control.commands import SetSiteSuspension
from tests.control.world import CONFIG, World, require_invariant

SITES = "east", "west"


class SiteWorld(World):
    config = replace(CONFIG, snapshots=SnapshotSettings(site_roots={site: site for site in SITES}))

    def list_files(self, name):
        files, suspended_sites = super().list_files(name), self.state.suspended_sites
        site_keys = {site: files.digest for site in SITES if site not in suspended_sites}
        key = f"{files.digest}/{suspended_sites}"
        return replace(files, snapshot_key=key, digest=key, suspended_sites=suspended_sites, site_keys=site_keys)

    def set_suspension(self, is_suspended, site="east", **options):
        return self.send(SetSiteSuspension(site, is_suspended), **options)

    def _check_publication(self, retrain, source, replaced):
        super()._check_publication(retrain, source, replaced)
        for earlier in (item for item in self.served if item.files and item.source.snapshot == source.snapshot):
            require_invariant("site rows", earlier.files.site_keys.keys() <= retrain.attempt.files.site_keys.keys())
