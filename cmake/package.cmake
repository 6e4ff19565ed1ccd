# The Debian package. See scripts/package.
install(TARGETS farsolve farsolve-hdf5)
install(FILES deploy/systemd/farsolve@.service deploy/systemd/farsolve.target deploy/systemd/farsolve-tcp-memory.service
        DESTINATION /lib/systemd/system)
install(FILES deploy/systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME farsolve.conf)
install(FILES deploy/systemd/sysctl.conf DESTINATION lib/sysctl.d RENAME 60-farsolve.conf)
install(DIRECTORY docs/ DESTINATION share/doc/farsolve)
install(DIRECTORY deploy/prometheus deploy/slurm examples/ DESTINATION share/doc/farsolve/examples)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The farsolve maintainers <maintainers@farsolve.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "solver of huge dense linear systems, on machines in several sites")
set(CPACK_PACKAGE_DESCRIPTION "The farsolve command, which is both the client and a node of a cluster,
the systemd units that run nodes, and libraries for C, Fortran, LAPACK and ScaLAPACK programs, MATLAB and Octave.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION math)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd (>= 252), procps")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "etcd-server, etcd-client")  # only voters need them
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "iproute2, octave-dev")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/debian/postinst
                                       ${PROJECT_SOURCE_DIR}/deploy/debian/prerm)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE
                                                WORLD_READ WORLD_EXECUTE)
include(CPack)
