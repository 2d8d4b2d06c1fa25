ahead_part(supervisor ahead_job ahead_local)
target_sources(ahead_supervisor PRIVATE ../cache/view.cc)
